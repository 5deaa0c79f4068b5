/** What a site gives to the other sites that fetch from it. */
@NullMarked
package com.lumendome.edge.cache.machine.peers;

import org.jspecify.annotations.NullMarked;
