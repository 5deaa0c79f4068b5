/** The way out: lays bursts out, encrypts them, and writes each at its time on the wire. */
@NullMarked
package com.lumendome.edge.server.write;

import org.jspecify.annotations.NullMarked;
