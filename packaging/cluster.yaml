# A plan for "lockvault init": the smallest cluster that rides out the loss of any host or rack.
sites:
  east:
    - {host: east-a.example.org, rack: a, disks: [/srv/lockvault/0, /srv/lockvault/1]}
    - {host: east-b.example.org, rack: b, disks: [/srv/lockvault/0, /srv/lockvault/1]}
    - {host: east-c.example.org, rack: c, disks: [/srv/lockvault/0, /srv/lockvault/1]}
    - {host: east-d.example.org, rack: d, disks: [/srv/lockvault/0, /srv/lockvault/1]}
  west:
    - {host: west-a.example.org, rack: a, disks: [/srv/lockvault/0, /srv/lockvault/1]}
    - {host: west-b.example.org, rack: b, disks: [/srv/lockvault/0, /srv/lockvault/1]}
    - {host: west-c.example.org, rack: c, disks: [/srv/lockvault/0, /srv/lockvault/1]}
    - {host: west-d.example.org, rack: d, disks: [/srv/lockvault/0, /srv/lockvault/1]}
