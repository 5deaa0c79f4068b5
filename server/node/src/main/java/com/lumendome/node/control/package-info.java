/** Hosts the control log in a node, and keeps the node on its map. */
@NullMarked
package com.lumendome.node.control;

import org.jspecify.annotations.NullMarked;
