# Five control processes, six nodes and two routers. This has not been run on a cluster.
# Build the image from this source, with deploy/Dockerfile.
# docs/operations.md, "Containers and Kubernetes", has the commands that come before it, and the one that founds the cluster afterwards.
# Run that one by hand, once. No Job or hook may: beside emptied pods it would found a second cluster. The routers are unready until then.
apiVersion: v1
kind: ConfigMap
metadata: {name: heatsink}
data:
  # Short names, which hold in any namespace.
  HEATSINK_CONTROL: control-0.control:7000,control-1.control:7000,control-2.control:7000,control-3.control:7000,control-4.control:7000
  HEATSINK_SECRETS: /secrets
  HEATSINK_METRICS: 0.0.0.0:9000
  HEATSINK_LOG_FORMAT: json
---
apiVersion: v1
kind: Service
metadata: {name: control}
spec:
  selector: {app: heatsink, role: control}
  ports: [{port: 7000}]
  clusterIP: None
  publishNotReadyAddresses: true # members must find each other in order to become ready
---
apiVersion: policy/v1
kind: PodDisruptionBudget
# One budget for both, so that no router is evicted while control is down: its successor couldn't serve.
metadata: {name: control-and-routers}
spec:
  selector: {matchLabels: {app: heatsink}, matchExpressions: [{key: role, operator: In, values: [control, router]}]}
  maxUnavailable: 1
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: control}
spec:
  replicas: 5 # fixed for the cluster's life
  serviceName: control
  podManagementPolicy: Parallel # they wait for each other
  selector: {matchLabels: {app: heatsink, role: control}}
  template:
    metadata: {labels: {app: heatsink, role: control}}
    spec:
      enableServiceLinks: false # their variables could be taken for flags
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: heatsink, role: control}}}
      containers:
        - name: control
          image: heatsink:0.6.0
          args: [control]
          envFrom: [{configMapRef: {name: heatsink}}, {secretRef: {name: heatsink-backups}}] # the bucket, and the keys to it
          env:
            - {name: HEATSINK_LISTEN, value: "0.0.0.0:7000"}
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HEATSINK_ADVERTISE, value: "$(POD).control:7000"}
            - {name: HEATSINK_DIR, value: /data/control}
            - {name: HEATSINK_CEILING, value: "10000"}
            - {name: HEATSINK_BACKUP_EVERY, value: 24h}
            - {name: HEATSINK_BACKUP_KEEP, value: 168h}
          ports: [{name: metrics, containerPort: 9000}]
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2}
          resources: {requests: {cpu: "2", memory: 2Gi}}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true} # no subPath, or rotations wouldn't reach it
            - {name: data, mountPath: /data}
            - {name: marks, mountPath: /dev/shm}
      volumes:
        - {name: secrets, secret: {secretName: heatsink-control, defaultMode: 0440}}
        # The restart mark must outlive the pod. If data can move to another host, use emptyDir: {medium: Memory}.
        - {name: marks, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {storageClassName: local, accessModes: [ReadWriteOnce], resources: {requests: {storage: 20Gi}}}
---
apiVersion: v1
kind: Service
metadata: {name: node}
spec:
  selector: {app: heatsink, role: node}
  ports: [{port: 7100}]
  clusterIP: None
  publishNotReadyAddresses: true # members must find each other in order to become ready
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: node}
spec:
  selector: {matchLabels: {app: heatsink, role: node}}
  maxUnavailable: 1
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: node}
spec:
  replicas: 6 # drain a node before you lower this
  serviceName: node
  podManagementPolicy: Parallel # they wait for each other
  updateStrategy: {type: OnDelete} # a zone at a time, with "heatsink status --check" between
  selector: {matchLabels: {app: heatsink, role: node}}
  template:
    metadata: {labels: {app: heatsink, role: node}}
    spec:
      enableServiceLinks: false # their variables could be taken for flags
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: heatsink, role: node}}}
      containers:
        - name: node
          image: heatsink:0.6.0
          args: [node]
          envFrom: [{configMapRef: {name: heatsink}}, {secretRef: {name: heatsink-backups}}] # nodes write the backups
          env:
            - {name: HEATSINK_LISTEN, value: "0.0.0.0:7100"}
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HEATSINK_ADVERTISE, value: "$(POD).node:7100"}
            - {name: HEATSINK_DIR, value: /data/node}
            # Kubernetes copies this label to pods from version 1.35. Before that, make one StatefulSet for each zone.
            - {name: HEATSINK_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: HEATSINK_CACHE, value: "3072"}
            - {name: HEATSINK_RESERVE, value: "10240"}
          ports: [{name: metrics, containerPort: 9000}]
          # The disruption budget goes by this. An emptied node passes /readyz long before it has been refilled.
          readinessProbe: {httpGet: {path: /replicatedz, port: metrics}, periodSeconds: 2}
          resources: {requests: {cpu: "4", memory: 8Gi}}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true} # no subPath, or rotations wouldn't reach it
            - {name: data, mountPath: /data}
            - {name: marks, mountPath: /dev/shm}
      volumes:
        - {name: secrets, secret: {secretName: heatsink-node, defaultMode: 0440}}
        # The restart mark must outlive the pod. If data can move to another host, use emptyDir: {medium: Memory}.
        - {name: marks, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {storageClassName: local, accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
---
apiVersion: v1
kind: Service
metadata: {name: router}
spec:
  selector: {app: heatsink, role: router}
  ports: [{port: 8000}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: router}
spec:
  replicas: 2
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}} # none stops until a new one is ready, which takes control
  selector: {matchLabels: {app: heatsink, role: router}}
  template:
    metadata: {labels: {app: heatsink, role: router}}
    spec:
      terminationGracePeriodSeconds: 45 # preStop, 5 s for the requests in hand, and 30 s for clients to read their responses
      enableServiceLinks: false # their variables could be taken for flags
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: heatsink, role: router}}}
      containers:
        - name: router
          image: heatsink:0.6.0
          args: [router]
          envFrom: [{configMapRef: {name: heatsink}}]
          env:
            - {name: HEATSINK_LISTEN, value: "0.0.0.0:8000"}
            - {name: HEATSINK_TLS_CERT, value: /tls/tls.crt}
            - {name: HEATSINK_TLS_KEY, value: /tls/tls.key}
          ports: [{name: metrics, containerPort: 9000}]
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2}
          resources: {requests: {cpu: "2", memory: 2Gi}}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          lifecycle: {preStop: {sleep: {seconds: 5}}} # until the service has stopped sending it clients
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true} # no subPath, or rotations wouldn't reach it
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {name: secrets, secret: {secretName: heatsink-router, defaultMode: 0440}}
        - {name: tls, secret: {secretName: heatsink-tls, defaultMode: 0440}} # for the name that clients use
