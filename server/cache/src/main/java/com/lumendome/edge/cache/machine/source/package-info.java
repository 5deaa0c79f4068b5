/** The stores, origins and neighbors: their order, their distance and their health. */
@NullMarked
package com.lumendome.edge.cache.machine.source;

import org.jspecify.annotations.NullMarked;
