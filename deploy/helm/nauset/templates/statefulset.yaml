apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "nauset.labels" . | nindent 4 }}
spec:
  # A second replica would sign with the same key.
  replicas: 1
  # The operator deletes the pod when /maintenancez permits a restart.
  updateStrategy:
    type: OnDelete
  serviceName: {{ .Release.Name }}-peer
  selector:
    matchLabels: {{- include "nauset.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "nauset.labels" . | nindent 8 }}
      annotations: {{- toYaml .Values.podAnnotations | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml .Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      affinity: {{- toYaml .Values.affinity | nindent 8 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: validator
          image: {{ .Values.image | quote }}
          {{- if .Values.maintenance }}
          command: [bash, -c, "trap exit TERM; sleep infinity & wait"]
          {{- else }}
          args: [validator, run, --config, /etc/nauset/config/validator.toml]
          startupProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 5
            timeoutSeconds: 5
          {{- end }}
          env:
            # Records a PIN that the HSM has rejected, so that restarts do not lock the token.
            - {name: STATE_DIRECTORY, value: /var/lib/nauset/epochs}
            {{- range $name, $value := .Values.env }}
            - name: {{ $name | quote }}
              value: {{ $value | quote }}
            {{- end }}
          ports:
            {{- range $name, $port := .Values.ports }}
            - name: {{ $name }}
              containerPort: {{ $port }}
            {{- end }}
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: config, mountPath: /etc/nauset/config, readOnly: true}
            - {name: keys, mountPath: /etc/nauset/keys, readOnly: true}
            # The JVM loads native libraries from here.
            - {name: tmp, mountPath: /tmp}
            {{- range $name, $volume := .Values.volumes }}
            {{- if or (ne $name "archive") $volume.size }}
            - {name: {{ $name }}, mountPath: /var/lib/nauset/{{ $name }}}
            {{- end }}
            {{- end }}
            {{- with .Values.extraVolumeMounts }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
      volumes:
        - name: config
          projected:
            sources:
              - configMap: {name: {{ include "nauset.configMapName" . }}}
              - configMap: {name: {{ .Values.genesisConfigMap | quote }}}
        - name: keys
          secret:
            secretName: {{ .Values.keysSecret | quote }}
            # 0440: the validator refuses a key that other users can read.
            defaultMode: 288
        - name: tmp
          emptyDir: {}
        {{- with .Values.extraVolumes }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
  volumeClaimTemplates:
    {{- range $name, $volume := .Values.volumes }}
    {{- if or (ne $name "archive") $volume.size }}
    - metadata:
        name: {{ $name }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $volume.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests:
            storage: {{ $volume.size | quote }}
    {{- end }}
    {{- end }}
