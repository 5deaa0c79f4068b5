/** HTTP clients, for nodes and for commands. */
@NullMarked
package com.lumendome.transport.client;

import org.jspecify.annotations.NullMarked;
