# Refuges in other regions

**Problem.** A player knew only its site's neighbors. When a site and both its neighbors lost power on a ring of five, 0 of 12 viewers resumed, though the two other sites stood empty. The checker excused that, since every site that they knew was down.

## The choice

- **The ranking needs only the cluster file.** `FleetMap` orders every other site for a home, so a site, a link's maker and the simulator agree without a master. A front door can add health and price to the same order.
- **Regions take turns.** Without locations, they are taken in steps of the golden ratio around the file's order, so an arc of a quarter of the ring holds at most three of a site's eight. Within a region, rendezvous hashing by capacity gives each home its own refuges.
- **Refuges exchange the neighbors' reports.** One mechanism then gives fresh room, the proof that a viewer comes from a dead site, and a standby's word on the playing site. Names go only to the refuge, once a second: 64 kbit/s for each refuge of a full site, where a neighbor gets five times that.
- **The next in rank makes up for a refuge that is full or silent,** up to 16.
- **The standby stays at a neighbor.** One in another region would save a dial when a region dies, but would send viewers far away at every single crash.
- **Earlier players find refuges among the neighbors,** with a room of 1, so that their draws by room put those last.
