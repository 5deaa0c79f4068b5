/** Where the sites lie, and which of them stand in for which. It follows from the cluster file. */
@NullMarked
package com.lumendome.node.fleet;

import org.jspecify.annotations.NullMarked;
