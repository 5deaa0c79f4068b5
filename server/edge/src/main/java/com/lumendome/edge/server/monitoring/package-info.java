/** What an edge counts, and what it tells its status, metrics and log. */
@NullMarked
package com.lumendome.edge.server.monitoring;

import org.jspecify.annotations.NullMarked;
