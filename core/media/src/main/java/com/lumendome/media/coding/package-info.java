/** How a real show's frames depend on each other. */
@NullMarked
package com.lumendome.media.coding;

import org.jspecify.annotations.NullMarked;
