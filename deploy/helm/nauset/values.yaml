# See docs/installation.md#containers.

# Required: the image's reference, preferably with its digest.
image: ""
imagePullSecrets: []

# Required: the member's index.
validatorIndex: null
# Required: a ConfigMap with genesis.json and, for an added member, epochs.json.
genesisConfigMap: ""
# Required: a Secret with the files of the member's keys/ directory, and any other secret file that extraConfig names.
keysSecret: ""

# Runs the pod without the validator, for commands that need its volumes.
maintenance: false

# Further lines of validator.toml, such as retention_bytes, archive_url or key_uri. They replace the chart's own settings.
# The Secret's files are in /etc/nauset/keys.
extraConfig: ""
# Environment variables, such as NAUSET_JAVA_OPTS.
env: {}
# Further volumes of the pod, such as an HSM's library and its configuration.
extraVolumes: []
extraVolumeMounts: []

listenHost: 0.0.0.0
ports:
  peer: 7000
  client: 7001
  metrics: 9464

# The member's addresses in the genesis file must lead to these two Services.
peerService:
  type: ClusterIP
  annotations: {}
clientService:
  type: ClusterIP
  annotations: {}

# An empty storageClassName selects the default class.
volumes:
  data:
    size: 500Gi
    storageClassName: ""
  # The shares of later epochs, which must survive the loss of the data volume.
  epochs:
    size: 1Gi
    storageClassName: ""
  # With a size, the validator has an archive. Kubernetes cannot add the volume to an installed StatefulSet.
  archive:
    size: ""
    storageClassName: ""

# The heap is half of the memory limit, and at most 3 GiB. A CPU limit would add throttling to every round.
resources:
  requests:
    cpu: "4"
    memory: 6Gi
  limits:
    memory: 6Gi

podAnnotations: {}
nodeSelector: {}
tolerations: []
# Validators that share a node fail together.
affinity:
  podAntiAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm:
          topologyKey: kubernetes.io/hostname
          namespaceSelector: {}
          labelSelector:
            matchLabels: {app.kubernetes.io/name: nauset}
