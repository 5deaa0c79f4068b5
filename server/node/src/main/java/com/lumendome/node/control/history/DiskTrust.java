package com.lumendome.node.control.history;

/** How sure a node is that its disk holds all that it last wrote there. */
public enum DiskTrust {
  /** The very files that it left, in this boot of the machine. */
  OWN,

  /** They look so, but a reboot may hide a restored image of the disk, or a record is damaged. */
  UNSURE,

  /** Empty, or a copy. */
  LOST
}
