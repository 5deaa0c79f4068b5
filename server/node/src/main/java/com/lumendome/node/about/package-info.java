/** What origins and sites both need of a show's notes. */
@NullMarked
package com.lumendome.node.about;

import org.jspecify.annotations.NullMarked;
