/** Which shows are published, and in what order: the catalogue's part of the control log. */
@NullMarked
package com.lumendome.node.catalogue;

import org.jspecify.annotations.NullMarked;
