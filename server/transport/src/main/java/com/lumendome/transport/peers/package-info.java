/** Sockets between nodes: dialing, listening and peer links. */
@NullMarked
package com.lumendome.transport.peers;

import org.jspecify.annotations.NullMarked;
