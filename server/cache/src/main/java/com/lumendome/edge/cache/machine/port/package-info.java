/** What a cache asks of the world, what it is told, and its clock. */
@NullMarked
package com.lumendome.edge.cache.machine.port;

import org.jspecify.annotations.NullMarked;
