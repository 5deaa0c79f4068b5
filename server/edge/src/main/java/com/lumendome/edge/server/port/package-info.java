/** The way in: takes a viewer's connection through its handshake, within the port's limits. */
@NullMarked
package com.lumendome.edge.server.port;

import org.jspecify.annotations.NullMarked;
