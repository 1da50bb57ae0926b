"""Lints the chart with Helm's own library, and renders it into a folder: plainly, and with every option set."""

import sys
from pathlib import Path

import helm_python as helm

CHART = Path(__file__).parent / "trefoil-party"
PLAIN = {"image": "registry.example.org/trefoil:0.5.0"}
FULL = PLAIN | {
    "otherImages": ["registry.example.org/trefoil:0.5.0"],
    "imagePullSecrets": [{"name": "registry"}],
    "envSecrets": ["s3"],
    "revoked": ["00" * 32, "11" * 32],
    "coordinator": {"replicas": 3, "etcdSecret": "etcd", "service": {"annotations": {"a": "b"}}},
    "worker": {"replicas": 100, "nodeSelector": {"pool": "mpc"}, "tolerations": [{"key": "mpc", "operator": "Exists"}]},
}

for name, values in {"plain": PLAIN, "full": FULL}.items():
    report = helm.lint(CHART, values, strict=True, kube_version="v1.30.0")
    if report["errors"]:
        sys.exit("\n".join(report["errors"]))
    for template, text in helm.Chart.load(CHART).render(values, name="party").items():
        (Path(sys.argv[1]) / f"{name}-{Path(template).name}").write_text(text)
