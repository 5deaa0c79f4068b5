/** What an edge needs only beside nodes of release 0.6.1. */
@NullMarked
package com.lumendome.edge.server.upgrade;

import org.jspecify.annotations.NullMarked;
