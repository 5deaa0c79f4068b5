/** When each fetch starts, whom it asks, and what a fetched byte costs. */
@NullMarked
package com.lumendome.edge.cache.machine.fetch;

import org.jspecify.annotations.NullMarked;
