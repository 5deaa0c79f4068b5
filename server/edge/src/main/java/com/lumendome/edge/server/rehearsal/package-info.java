/** Plays a blank show over loopback, so that a new edge's code is compiled before a crowd comes. */
@NullMarked
package com.lumendome.edge.server.rehearsal;

import org.jspecify.annotations.NullMarked;
