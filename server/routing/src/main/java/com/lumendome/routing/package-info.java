/** Where the sites lie, which of them stand in for which, and which one a viewer should use. */
@NullMarked
package com.lumendome.routing;

import org.jspecify.annotations.NullMarked;
