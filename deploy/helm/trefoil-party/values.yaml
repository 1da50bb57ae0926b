# The image built from deploy/Containerfile. None is published: a party should build what it has read.
image: ""
# Those of other releases, which nodes run once all three parties have activated them.
otherImages: []
imagePullSecrets: []

# Secrets whose keys become variables of every node, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
envSecrets: []
# The lines that `trefoil party revoke` prints. A change reaches running nodes in a minute or so.
revoked: []
logLevel: info,object_store=warn
drainSeconds: 60

coordinator:
  # A Secret with the key node.toml, from `trefoil party coordinator`.
  settingsSecret: trefoil-coordinator
  # If etcd has TLS: a Secret with the keys ca.pem and identity.pem.
  etcdSecret: ""
  # One is in charge, and the others stand by. The network file must list each one's Service.
  replicas: 2
  # As in --listen.
  port: 7400
  service:
    type: LoadBalancer
    annotations: {}
  # The bound in docs/performance.md for the largest networks, and two researchers who fetch the largest results.
  # Kubernetes ends the whole container if its processes together pass the limit.
  resources:
    requests: {cpu: "2", memory: 14Gi}
    limits: {memory: 14Gi}
  nodeSelector: {}
  tolerations: []

worker:
  # A Secret with the key node.toml, from `trefoil party worker`.
  settingsSecret: trefoil-worker
  # At most one on each machine.
  replicas: 3
  # As in --gate-port and --fetch-port.
  gatePort: 7401
  fetchPort: 7402
  # Ask for --cores, and for 1.25 times --memory-mib plus 512 MiB. These are for --cores 16 --memory-mib 49152.
  # A limit on the processors would stall the heartbeat.
  resources:
    requests: {cpu: "16", memory: 61952Mi}
    limits: {memory: 61952Mi}
  nodeSelector: {}
  tolerations: []

# Health and metrics, in plain HTTP. A worker's is on its machine's address: keep outsiders from it.
monitorPort: 7409
