apiVersion: v2
name: trefoil-party
description: One party of a Trefoil network. Its S3 store and its etcd are not part of the chart.
type: application
version: 0.5.0
appVersion: "0.5.0"
kubeVersion: ">=1.25.0-0"
