# docs/deployment.md explains the installation.

# The image of scripts/release.sh, in your registry. Required.
image: ""
imagePullSecrets: []

# A Secret whose keys become environment variables: ZORVANE_SECRET and ZORVANE_ADMIN_TOKEN, and for static credentials
# ZORVANE_OBJECT_ACCESS_KEY and ZORVANE_OBJECT_SECRET_KEY.
secretName: zorvane

# A Secret of type kubernetes.io/tls with the certificate of the API. Without one, set allowPlaintext.
tlsSecretName: zorvane-tls
# Serve the API without TLS, behind a proxy that ends it on a network that you trust.
allowPlaintext: false

# Lets the metastore start empty. Set it for the first installation only: a cluster that lost its disks would start empty too.
bootstrap: false

bucket:
  # For example https://s3.eu-west-1.amazonaws.com. Required.
  endpoint: ""
  name: zorvane
  region: us-east-1
  # Use the credentials of the service account or the node, instead of the keys in the Secret.
  awsCredentials: false

serviceAccountAnnotations: {}

# The Service of the API.
service:
  type: ClusterIP
  annotations: {}

# The storage class of the metastore and the queue, which need fast fsync (default: the cluster's).
storageClass: ""

# Variables of all roles, from docs/configuration.md.
env:
  ZORVANE_COMPRESS_PACKS: "true"

# Each role also takes env, nodeSelector and tolerations. Give each a multiple of three replicas, and drain queue nodes before you remove them.
# A role with `storage` gets a volume of that size. The memory covers the default budgets.
roles:
  metastore: {replicas: 3, storage: 20Gi, resources: {requests: {cpu: "1", memory: 4Gi}}}
  queue: {replicas: 3, storage: 110Gi, resources: {requests: {cpu: "2", memory: 2Gi}}}
  gateway: {replicas: 3, resources: {requests: {cpu: "2", memory: 6Gi}}}
  writer: {replicas: 3, resources: {requests: {cpu: "1", memory: 2Gi}}}
  deduplicator: {replicas: 3, resources: {requests: {cpu: 500m, memory: 2Gi}}}
  catalog: {replicas: 3, resources: {requests: {cpu: 500m, memory: 2Gi}}}
  compactor: {replicas: 3, resources: {requests: {cpu: "1", memory: 4Gi}}}
  query-worker: {replicas: 3, resources: {requests: {cpu: "2", memory: 10Gi}}}
