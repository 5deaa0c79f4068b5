/** Which shows an edge fetches before anybody asks, and in what order. */
@NullMarked
package com.lumendome.edge.server.warming;

import org.jspecify.annotations.NullMarked;
