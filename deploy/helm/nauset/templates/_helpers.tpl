{{- define "nauset.labels" -}}
app.kubernetes.io/name: nauset
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}
