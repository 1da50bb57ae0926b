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
  # Its planners may take 6 GiB together, and Kubernetes ends the whole container if any process passes the limit.
  resources:
    requests: {cpu: "2", memory: 12Gi}
    limits: {memory: 12Gi}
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
  # Ask for --cores, and for a quarter more than --memory-mib. A limit on the processors would stall the heartbeat.
  resources:
    requests: {cpu: "16", memory: 60Gi}
    limits: {memory: 60Gi}
  nodeSelector: {}
  tolerations: []

# Health and metrics, in plain HTTP. A worker's is on its machine's address: keep outsiders from it.
monitorPort: 7409
