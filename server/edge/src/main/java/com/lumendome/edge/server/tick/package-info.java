/** The site's thread: takes in what viewers sent, runs each tick, and records it. */
@NullMarked
package com.lumendome.edge.server.tick;

import org.jspecify.annotations.NullMarked;
